# A reboot of all hosts removed the outage from every age

**Found by** an independent test of the operator's commands.

**How it showed.** The page gave ages of 59 and 51 s that were truly 204 and 196 s, and `unknown_age_floors` was empty.

**Cause.** A rebooted host that hears no other continues from its records, but only nodes on the hardware API were told of that.

**Fix.** The shared clock notes that it lacks an outage, passes that on with its readings, and the next boot of each node gets the flag. On the hardware API, a kind of launch beacon passes it to a tablet that joins a resumed one.

**Cost.** One field in the hosts' clock readings. Earlier releases cannot decode the new beacon.

**Test.** `tests/runtime/hosts/test_sortie_hosts.py`.
