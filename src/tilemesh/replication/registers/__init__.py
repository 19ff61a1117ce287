"""Multi-value registers that tablets write and read through a few replicas, the holders.

A register's state is its set of writes that no other write supersedes. Merging is a set union
without the superseded writes, so copies converge in any order. Four rules make a saved write
reach every complete read:

1. A write is saved, and a read is complete, once a majority of each active configuration has
   answered. Every request and reply carries the sender's configurations.
2. A configuration is retired only after a majority of it has learned its successor, has then been
   read, and a majority of the successor has stored the result.
3. Each boot of a holder is a new incarnation, whose disk may be old or empty. It counts towards a
   majority only once a tablet has given it the result of a complete read.
4. An answer counts for `LEASE_S`, and the read of rule 3 starts at least that long after the boot.
   So it includes each write that was saved with the answer of an earlier incarnation.

If all members answer, rule 3 is waived: no other holder can have more. It is also waived for the
unused launch disks of a later sortie, if they are a majority and no other disk has answered.
"""
