# Voids had the wrong way in, size, height and id

**Found by** independent tests of the findings, the map's answers, the clients and the page.

| Symptom | Cause | Fix |
|---|---|---|
| The route to an alcove ended in the next room | The nearest free floor in a straight line | The shortest way over walkable pixels. Without one, the summary says so |
| A space of 3.4 x 3.8 m was listed as 5.1 x 4.5 m | A square has no principal axes | `shapely.oriented_envelope` |
| Unseen spaces of the lowest floor were sought in the earth | The search began at the grid's bottom | It begins at the finding's ground |
| An unseen space 1.4 m from a finding was not listed | An undocumented limit of 1 m | Deleted |
| A void changed its id five times in 65 s, its row moved, and a decision got 404 | The id was the rounded centre | A void keeps the first id that it still covers, and accepts any id of a position that only it covers |
| The void under a slab with a ramp onto it was not listed | A plan has one surface for each pixel, and there it was the top | The plan also keeps the headroom of level floor under a slope |

**Cost.** The first id is kept in the server's memory. Another tablet or a later boot may list another, and accepts this one.

**Tests:** `tests/viewer/test_voids.py`.
