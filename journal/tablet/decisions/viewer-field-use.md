# The tablet in the field: notes, paper, the end of a mission, and many pages

A trial of the page with touch input lost typed text in five ways, printed labels over holes, and
reconnected for ever after a mission.

## Drafts

The losses had two causes. The only copy of a note was a text area that any tap replaced, and the server
could not tell a retry or a stale edit from a new one.

- A draft is an entry in local storage, written at each keystroke. One entry per draft, not one list, keeps
  tabs from overwriting each other.
- Its key is the `Idempotency-Key` of the `POST`. The key alone is not enough: the operator may type on
  between a lost reply and the retry, and the server would answer with the old text. So a draft remembers what
  it has sent. If the marker holds one of those contents, the page updates it; any other content is a conflict.
  The same rule covers a `PUT` whose reply was lost, which otherwise conflicts with itself.
- A conflict joins both texts in the editor and waits for another Save. Saving the join unasked was rejected:
  the notes may contradict each other or exceed the limit.
- Saves are not retried in the background. A marker that appears minutes later has no one to resolve its conflict.
- Version 1 of the database is upgraded by the first write and not by a read, so a read-only run still opens.

## Paper

| Choice | Reason |
|---|---|
| Vector areas with a hatch each, in place of one image | In grey, stairs and low headroom had the same brightness, and holes looked like obstacles |
| Holes above labels, and labels on the nearest clear cell of a 3 pt raster | Either alone hides something: the label or the hole |
| Symbols as outlines | The filled entrance hid a hazard. An outlined cross for victims was tried, but has almost no clear interior; it is a circle now |
| One scale and orientation for all floors | Sheets can be laid over each other |

With 30 victims 0.75 m from holes, the test finds as many hole pixels in the rendered page as with none.

## The end of a mission

The server cannot outlive the tablet's process, and an orderly end looked like a crash. The hook that stops it
now learns which it is. With a page connected, the server stays for 4 s with `has_ended`, and pages load every
plan. Staying until Ctrl-C was rejected, since scripts wait for `tilemesh run` to exit.

## Twenty pages

Twenty pages ask for the status 67 times a second. One answer on `pollard` cost 7.6 ms of CPU, which suggested
half a core and no problem. In fact the server used 117% of a core, and every other request queued for the GIL.

A cache with a lifetime was rejected: a status older than a plan that the page already has looks like a tablet
that was rolled back. Identical reads are batched instead, as in group commit: a request joins only a
computation that has not started. Overlapping batches are 80 ms apart. That pause was not measured by itself.

`pollard`, seed 11, until usable; median and worst of ten, in seconds. One run each, at a load of 37 to 60 on
32 cores, so differences under about 0.3 s mean little:

| Server | Pages | Opening the page | Person's route | Drone's route | Tile to plan | Tile to 3D |
|---|---|---|---|---|---|---|
| 84237d2 | 1 | 1.07, 1.31 | 0.34, 5.64 | 0.40, 0.62 | 0.30, 0.36 | 0.48, 0.70 |
| Batching | 1 | 0.69, 0.72 | 0.32, 0.36 | 0.39, 0.75 | 0.31, 0.60 | 0.37, 0.51 |
| No batching | 20 | 3.05, 4.36 | 0.89, 1.09 | 1.15, 1.27 | | |
| Batching | 20 | 0.71, 0.84 | 0.29, 0.36 | 0.54, 0.63 | | |
| Batching, beside the first row's run | 20 | 0.96, 1.51 | 0.29, 0.40 | 0.56, 1.02 | 0.38, 0.56 | 0.50, 0.59 |

On this map no person's route reached a target, in any row, so that column times a refusal. The map is at rest
apart from the timed tiles; twenty pages during the sweep were not measured.

## Second trial by touch

| Problem | Options | Choice |
|---|---|---|
| A double tap on a marker's row pressed "Hazard", which had just appeared there | Move the editor; delay its buttons; one rule for the page | One rule: a tap within 500 ms and 24 px of the last is dropped if it lands on another button. It also covers "Recover…" turning into "Accept". With the window made infinite, the viewer's tests still passed, after one had been changed |
| A second tap on the map moved a new marker with its note | Keep the first as a draft; save it | Save it. A draft helps nobody else, and "Move" still corrects a position |
| Two tabs each held a copy of one draft | Lock it to one tab; follow local storage | Follow the `storage` event. A tab that missed it merges from the beginning that both texts share |
| A conflict repeated the shared text | Lines; characters; words | Words, from `Intl.Segmenter`, which also splits Chinese. A note is one line, and characters would merge "12" and "13" into another number |
| Stall banners hid each other and moved | A scrolling list; one banner and a dialog | The dialog, whose rows are only appended while it is open |
| The floor list did not scroll | | `column-reverse` with `safe flex-end` overflowed at the end that cannot be scrolled to. The order is now set per button |

## Landed scouts

After an unmarked collapse at 90 s (`field-demo`, seeds 931 and 932), the page had announced no change by 260 s.
Every scout had landed by 110 and 150 s, and they saw through 0 of 4,624 and 30 of 1,675 fallen points. The
tablet cannot know of the collapse, but the flying flag in each keep-alive tells it that no scout is looking. A banner
now says so, at no cost on the radio.

That banner needs every scout to have landed, and the PDF had no such warning. On seed 941, two scouts still flew at 100 s
while a tenth of each floor had had no scout near it for 50 to 63 s. The tablet now stores when a flying scout last
reported from within 6 m of each tile. A flying scout anywhere on the floor would be simpler, but says nothing about the
other end of it. A periodic patrol would find the change, and was not built: it costs flight time and air time in every mission.

## BLAS threads

The latency benchmark took 42 and 55 s to decode every floor of `pollard`, where it had taken 9 s. The colour network's
small matrix products took 1.85 s for three floors with OpenBLAS's default threads, and 0.08 s with one. The command
line sets that limit, but a server started from Python did not inherit it. With the limit in the server's environment,
decoding took 8.9 s (one run, at a load of 2 against 4 and 16).

## Latency, accuracy and freshness of the page

`python -m benchmarks.viewer_latency DIR --browsers 20` takes ten samples with 20 pages open on `pollard` (seed 903,
200 s). This is the worse of two runs in headless Chromium without a GPU, on 32 AMD EPYC cores at a load of 4 to 21.

| Latency | Median | Worst | Target |
|---|---|---|---|
| Opening the page | 0.59 s | 0.63 s | 2 s |
| A person's route to the top floor | 0.55 s | 0.95 s | 1 s |
| A drone's | 0.45 s | 0.93 s | 1 s |
| A committed tile, to the plan | 0.28 s | 0.51 s | 1 s |
| To the 3D view | 0.31 s | 0.52 s | 1 s |

A picture takes 1 s, and a floor 2 s in Photo or 3D. After a start, routes and areas wait 9 s for decoding, and longer
while kernels compile.

`python -m benchmarks.viewer_accuracy DIR...` routes to 100 truly walkable targets on each floor. On `field-demo`
without faults (seeds 911 to 920, 170 s), no route hit true surface or crossed a drop. Most misses are in unseen space.

| Body | Targets reached | Worst floor | Floors under 95%, of 30 |
|---|---|---|---|
| Person, 0.5 x 1.5 m | 98.8% | 93% | 1 |
| Person, 1.0 x 1.8 m | 99.5% | 97% | 0 |
| Drone | 100% | 100% | 0 |

Of the free pixels, 0.02% have no true floor. Of the widened hole pixels, 22% have one, and 0.11% of solid deck shows as
a hole. **Measure** is within 0.125 m for 90 of 105 holes, and about 0.5 m for all.

`python benchmarks/tablet_freshness.py DIR...`, on `field-demo`:

| Check | Runs | Result |
|---|---|---|
| A partitioned floor shows "Cut off" | 5 | After 13 to 18 s |
| From launch | 4 | "No contact" at once; "Cut off" after 20 to 36 s, within 17 s of a drone's first frame there |
| It clears | Those 9 | 2 to 9 s after healing |
| False alarms at 30% loss | 12 | None |
| **Complete** | Those 12 | At a true recall of at least 0.92, and no later than 0.98 |
