# Floor that fell during a dropout stayed walkable

An independent test of the map found it. Scouts restarted, lost contact, patrolled over a collapse for 80 s, landed and
regained contact. 38.8 m² over a drop of 3 m stayed white, in current tiles.

## Causes

1. Evidence against surface existed only as votes on a cached view, or in the last 32 frames.
2. The collapse made both witnesses lost, although their poses were exact. Out of range they had no map to find themselves
   in, and after landing no frame started a search. One of them had seen a "wrong motion", so it shed its backlog.
3. A backlog was fitted on a cached base with no read, so nothing compared it with newer surface. This one was found by
   reading the code.

The first guess was that the first cause was all. With it fixed, the same 38.8 m² stayed.

## Fix

**Crossings.** When a frame expires, the scout records where its rays crossed level planes 0.125 m apart, per column of
0.25 m, in the tiles that await a write. A later hit cancels a crossing. At a read, level patches that are new to the scout are
retracted if two frames crossed them. Each crossing keeps its oldest time, and the delta carries a time per cell. So
air that was crossed before a slab fell into it does not erase that slab. The record stays with its delta until that is applied.

**Lost scouts.** A scout keeps backlog and contradicted tiles after one wrong motion, and sheds them after a second, which is
how an error that ends by itself shows. Without frames, it searches after each read, and accepts only its unchanged pose.

**Cached bases.** One that the evidence contradicts is not used. If the tile had moved on, it is read after the write.

## Options

| Option | Verdict |
|---|---|
| Keep more frames | Not built: five minutes are 4 MB |
| Retract from buffered free cells | Not built. A camera just above a deck frees its cells, and a cell leaves a rim of 0.5 m |
| One time per retraction | Not built. The newest erases fallen slabs, and the oldest retracts nothing |
| Crossings alone decide | Up to 96 patches of a standing steep sheet went |
| **Votes on the buffered copy can veto** | At most 7, with the camera in the sheet's plane, and none in 38 of 40 cases |
| Wall hits cancel crossings too | 10 of 12 new holes of 0.5 m kept all four patches, against 2 of 12 now and 0 with live votes |

## Result and cost

The first case ends with 0 m² and no lost scout. The rim that stays around a hole of 1 or 2 m is about that of live votes.

The record took 830 bytes a tile, and a scout of the memory test shed samples. With only the times of crossed planes it
takes about 650, or 30% on top of packed samples, and that scout sheds none.

A late read still retracts no walls, so the sides of a fallen car stay until a scout looks again.

`tests/model/test_late_reads.py` and `tests/nodes/scout/test_retraction.py` show it.

## Late evidence closed small holes

The manual had this as a limit. Where a deck was first mapped with its hole, only a square of four free cells refuted older
floor. A backlog from before the fall closed all 60 random holes of 0.5 to 1 m, and 14 of 20 of 1.3 m.

A scout now names the cells in which it adds floor to an enclosed gap of its base that has a rim or a free cell. The replica
merges those sites only if they are newer than the walls there. None of the 80 holes closed. Rejecting older floor in every
enclosed gap was not built, since unseen specks would stay and be drawn as holes. In a sweep of `demo`, all changes together
raised the deltas from 5.3 to 5.5 a tile and their bytes from 294 to 329.

Two deltas on the same base name no hole, so the older one still closes it until a scout looks again.

## Without a dropout

`field-demo` with floor 1 falling at 65 s, seeds 7101 to 7103, before and after the crossings and the thin cells. The later runs also
have unrelated changes, so the flights differ.

| | Usable for good, s | Sent, MB | Gone within 30 s | Seen pixels walkable at the end |
|---|---|---|---|---|
| Before | never, 75, 90 | 7.5, 6.9, 7.9 | 99.0, 99.7, 97.7% | 0, 0, 0 |
| After | never, 75, 80 | 7.2, 7.0, 7.6 | 97.5, 97.1, 99.2% | 0, 6, 1 |

The floor that stayed belongs to small fallen pieces, through whose tiles no scout had more than four frames. Seed 7101 keeps the
same piece before and after. The votes of so few frames are unchanged, so this is still open.
