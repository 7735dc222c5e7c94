# verified-extra-preemption: A follower expects an opening to preempt one more permit (open)

- **Symptom:** In two of three large restorations on separate machines, followers reported a mismatch for a dispatched opening: they expected it to void one more issued permit. Once two openings missed the same permit just after a
  takeover, and once both followers agreed. The histories were not kept. The dispatch of that permit would have been checked again.
- **Cause:** Not traced. A follower can lack a lemma or a support that the leader had, and then counts a conflict that does not apply; a76863f0 gives its second check longer limits. A permit that the leader's index omitted is not excluded.
- **No expected-to-fail test:** It was not reproduced. On that commit's code, 21,000 recorded commands were checked on six contexts beside their pending commands, some with a timeout, and verified with other caches.
  51 of them preempted a permit, and none differed.
  [Further replays](../cluster-checks.md#a-follower-that-expects-a-further-preemption) showed none without that commit either.
