# The feed at its limit

All figures are simulated, one run each.

## Where the time goes

`field`, seed 9702 with `sensor.thermal`, at b1228634: usable at 175 s and explored at 136 s, against a limit of 103 to 121 s. One pass of views is 12.4 s of the tablet's air.

| Phase, s | Count | Half | 90% | Last |
|---|---|---|---|---|
| Replicas landed | 43 | 74 | 112 | 146 |
| Shards committing | 48 | 74 | 122 | 132 |
| Scouts on their floor | 174 | 89 | 110 | 128 |
| Floors explored | 12 | 128 | 136 | 136 |
| Floors usable on the tablet | 12 | 160 | 170 | 175 |

| Wait of a floor's last tenth, s | On the scout | Read | Write | On the leader | In the mesh |
|---|---|---|---|---|---|
| Floors 0 to 8 | 6 to 12 | 1 to 3 | 1 to 3 | 3 to 9 | 1 to 4 |
| Floors 9 to 11 | 11 to 13 | 4 to 12 | 7 to 8 | 1 to 8 | 4 to 15 |

Scouts compute 27% of the time, the busiest relay sends or receives for 46%, and the tablet for 27%. **The top floors are last because of their own relays, not the feed:** appends are 37 to 49% of the traffic of
the four busiest there, and views 3 to 13%. Appends and their replies are 37% of all payload bytes on the air from 135 to 190 s, and views 27%.

## Markings follow in a second view

A tile with any appearance went at full quality, with plain colour and finer distances for all of its surface. By 170 s, those were 6% of the views and 19% of the bytes: 71 of 371 kB. Only a seventh of such a view is its texture.
A sign's view also counted as 4 m² for 70 bytes, and took 180.

While the map grows, a view now carries appearance only if the sign gains more than the geometry. The sign follows, as 1.5 m². A person's picture still goes at once. On an idle feed this costs one more view for each such tile.
`tests/nodes/feed/test_marking_order.py` shows the order.
