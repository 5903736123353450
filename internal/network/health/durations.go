package health

import "time"

// ResponseTimeout exceeds any exchange among working parties, from a handshake to a
// signing session. It is the latency that the service promises.
const ResponseTimeout = 2 * time.Second
