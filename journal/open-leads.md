# Leads that were not shown

Each came from reading, or was seen once.

- A retry whose token is revoked while it is in flight can still get its first reply. It has no second effect.
- `plan clear` once interrupted a load without naming it. That was before the fix of orders-47, and was not reduced.
- The 409 for too many models in validation binds no key. A delayed copy only creates a proposal.
- A restore's withdrawal stays on a breaker that is found closed, so `trips release --all` skips its next trip.
- The journal's filter for the user "the restore" gets status 404.
