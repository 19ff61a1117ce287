# Serving 35 pages while a large map grows

## The problem

With 35 pages and ten new views a second on `field`, ten page loads had not ended after a minute. A real `field` run on processes stores 35 to 59
views a second while it grows, so ten is the mild case. A profile and the code showed three causes:

1. One volume under one lock. Requests with different snapshots rewrote it for each other, and each floor cached one plan. `progress` walks over
   twelve floors with one snapshot, so it evicted the pages' plans and computed its own, each behind twelve others.
2. Every route and every `progress` built its own graph, since no two requests had the same snapshot.
3. A plan cost 0.22 s and a graph 1.4 s at half the map. One view changes the plans of three floors.

## What each change gains

CPU time on one loaded core, on `field` (seed 3401, real processes). The map grew between the columns, from 1,653 to 2,940 tiles.

| Step | Before | After | How |
|---|---|---|---|
| A floor's plan | 219 ms | 67 ms | The rows below |
| Probes | 43 ms | 9 ms | Helpers count no references and allocate nothing; the second probe covers only blocked pixels |
| Ceilings at edges | 38 ms | 2 ms | A kernel that skips all cells but a slab's edge |
| Verdicts | 24 ms | 4 ms | Visit the few drops, instead of filtering the volume |
| Obstacles | 16 ms | 4 ms | A vectorised maximum filter |
| A person's graph | 1,355 ms at 153,000 nodes | 1,008 ms at 406,000 | The same kernels, and no allocation for each edge or bridge |
| A floor's unseen spaces | 76 ms | 46 ms | Round whole outlines at once |

All 360 digests of plans, decks, progress, graphs, penalties and routes equalled those of the earlier code, on that map and on one with random error radii,
verdicts and cells.

The server then ran on two cores of a host at a load of 52 to 58, of which it got 1.5 to 1.7, with 34 scripted pages and ten views a second.
Medians of one 20 s run each:

| Change | Status | Plan | Route | `progress` answers |
|---|---|---|---|---|
| Faster kernels, a pool of volumes, shared computations, pauses after whole-map answers | 0.92 s | 1.89 s | 5.8 s | 1 |
| Also: plans take turns, routes share the next graph, dependencies without a thread | 0.31 s | 1.60 s | 2.7 s | 37 |

The changes within a row were not timed apart.

- **Read the map when the turn comes.** A batch used to take its snapshot and then share the cores with eleven others, so a view waited for one and a half
  rounds. A batch now stays open while it waits for one of at most four slots. Routes do the same for the next graph. No answer is older than its request.
- **Pauses.** Pages ask for `progress` and `changes` every 2 s, but 35 of them keep a batch running all the time. Under contention, the next one now waits
  twice as long as the last one took, up to 5 s.
- **The GIL.** A kernel that releases it must get it back, which takes up to the switch interval of 5 ms while a status is being built. That is now 0.5 ms,
  and the two kernels that run for each node of a route keep the GIL. One full garbage collection took 0.2 s, so the warm heap is frozen.
- **gzip, once for each batch.** A status has 120 kB, a plan 440 kB and `progress` 680 kB. At the pages' intervals, 35 of them would need about 400 Mbit/s.

## Results

The target of 1 s is missed while the map grows.

The same server and scripted pages as above (`benchmarks/scripted_pages.py`), with one more client that requests routes, at ten views a second. One run of 30 s
each, at a load of 80 to 89 on 32 cores. The server got 1.3 and 1.6 cores. Medians, with the worst in brackets:

| Request | Before, s | After, s |
|---|---|---|
| Plan | 7.9 (16.9) | 2.1 (4.5) |
| Route | 8.9 (10.0) | 3.2 (4.2) |
| Changes | 22.1 (31.3) | 3.1 (8.2) |
| Progress | No answer | 16.6 (19.3) |
| Status | 0.24 (1.5) | 0.38 (2.0) |

The status got slower, probably since more threads now compete for the GIL.

With 35 pages in Chromium on 32 otherwise idle cores, on `field` (seed 3307), one run each:

| Views a second | Page, s | Person's route, s | Tile, s |
|---|---|---|---|
| 0 | 0.91 (1.16) | 1.33 (1.87) | 0.78 (1.47) |
| 10 | Not measured | | |
| 55 | 7.7 (9.7) | Not measured | Not measured |

The runs were ended after 150 s, of which opening 35 pages takes about a minute; the one with ten views also had to compile kernels. The earlier code had 0.6, 1.0 and 1.2 s
in the first row, on another map and host, so a loss on finished maps is not ruled out. The cause of the 7.7 s was not traced. During that run, the server used
1.3 cores, which suggests the GIL, and one Chromium process that all pages share used a whole core.

`experiments/page_files_in_memory.patch` serves the page's 62 files without four thread changes each. Under the scripted load they take 0.28 s instead of 0.86 s.
It was not timed in a browser.

## Routes

A current graph takes about a second: its 30 passes over 1.4 million slots take 10 to 120 ms each.

**Built and removed: a first answer from the last graph.** The server compared that graph's tiles with the newest ones, the card said so if one within 2 m of
the route differed, and the page at once requested the current route. On `field-demo` with five views a second and a loaded host, the first answer took 0.6 s and the
current one 1.1 s. An independent check objected: the page drew a route from lower versions than it had shown, and the last graph of a rarely used width could predate a
collapse. Keeping only the answers that pass the comparison gains little, since 8 of 9 routes failed it there, and 6 of 6 on `field`. Each failure would add a search.
Every route therefore waits for a current graph.

The warning stays, since it closes an older gap: a shown route was refreshed every 3 s, and said nothing in between, although the plan under it had changed.

## Not built: work by tile

This was the expected fix, and at ten views a second it may still be the better one. By reading the rules, a plan's pixel depends on about 21 pixels around it, and a graph's node on 35 to 40, against a tile's 16.
The connection of slopes to the floor, bottomless holes and the continuation of rails have no bound at all. An exact update of one tile would read a
window of 13% of a plan, and a third or more of the graph. At 55 views a second, a plan has about seven new tiles in each round, and a graph fifty, so the windows
cover the map. Faster whole floors gain at every rate, also at a start, and cannot leave a pixel stale. These are estimates; no prototype was timed.

Also not built: further servers, since each would decode and hold the map again (1.4 GB).

## Roofline

A floor's window has 5 MB, and one pass over it costs 3 to 4 ms, so a plan could cost about 20 ms if its 200 array operations were fused. With
decks, stairs and encoding, a request costs about 90 ms, so twelve changing floors need a core second for each round. In a profile on 1.7 cores, the GIL was held 56% of the time, so
more than three cores can gain little. Fused kernels or worker processes that get a floor's window are the next step.

**Tests.** `tests/viewer/server/test_growing_map.py` compares concurrent answers on a growing map with those of a new server.
`tests/viewer/page/test_outdated_answers.py` has the card's warning.
