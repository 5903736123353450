package wire

// MaxSubmitterClients is the number of clients and gateways of one submitter that a replica serves.
const MaxSubmitterClients = 32
