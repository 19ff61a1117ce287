# An interrupt could hang a node on devices

In one of ten repeated MuJoCo flights, a replica closed its disk after SIGTERM, and then hung until it was killed 10 s later. Its radio stops before its autopilot, so it would also have sent no command to land.

That process left no trace, so the cause is inferred. The node's loop spends most of its time in `threading.Condition`, whose methods are written in Python. A `KeyboardInterrupt` between
their acquisition of the lock and their return leaves it locked. The radio's thread then blocks, and so does the `join` that ends it. A test that interrupts each return in turn showed that hang.

The two threads now exchange commands and events through `queue.SimpleQueue`, which is written in C and holds no lock between calls.

Test: `test_radio_stops_after_an_interrupt_at_any_return_within_an_exchange`.
