# Final check with power loss, archives and an upgrade

A model that wrote none of the service made this check. It is no human audit. It extends the [previous check](final-check-derived-keys.md), and found
[one bug](bugs/disk-stall-prolongs-timeouts.md).
