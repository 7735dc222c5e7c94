# The independent check of 5.0.0

## On separate machines

**Questions.** One machine cannot cut a disk's power, and its sites are proxies. Version 5.0.0 has never run with either fault, and IEC 104 has never run between hosts.

1. Does a power loss of a minority, of a site, or of all replicas and gateways lose an answered request or an acknowledged event, at the full size?
2. With five replicas at three sites, 20 ms apart: does the service survive the loss of the main site, a survivor's power loss after the demotion, and the site's return?
3. Does a main site that is cut off from the others, but still reached by clients and stations, give an outdated answer?

The smallest cluster for that has eight hosts: five replicas and two gateways with 4 cores each, and 8 cores for the field and the clients.
