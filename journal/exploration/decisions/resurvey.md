# A later sortie's flight

## The problem

A later sortie should see the building again 20% sooner than the first one did. On a cut of `incident-demo` with two sorties (the second from the corner entrance, with an error of
0.3 m and 3 degrees, after a collapse), `time_to_resurveyed_s` was 215 s against 55 s. The guess was that only the last tiles lacked a scout. Printing, every 5 s and for each floor, the
share of the reference that was hit, in tiles that scouts had seen enough of, in tiles reported to a leader, and in tiles shown by the tablet, gave four causes:

1. Scouts were unverified for 10 to 34 s. No shard answers a read for the first 10 s, and after 8 s they flew back.
2. Exploration stops at what is worth mapping. A tile counts as observed only with 85% of its surface, which the first sortie has collected for minutes. In the first sortie that
   test is empty, since what is mapped is what was seen.
3. A seen tile took 10 to 30 s to be reported, and some never were.
4. Nothing sent a scout to the rest.

## The design

The tablet has the map and no compute limit, so it plans: a greedy set cover of viewpoints, then one open path for each scout by cheapest insertion, with a bisection on the longest.
One search from all viewpoints at once gives their distances. Planning takes 0.4 s for `incident-demo`, and 4 s for a tower of 12 floors.

| Option | Verdict |
|---|---|
| Tasks from the tablet only | A round takes 25 s, after the 45 s of the first pass. It remains as the second pass |
| Seed the sector table and the passages, and explore | Knows the ways, but not which surface is due. On the ideal mesh, exploration left a floor under 90% at 60 s in two of two runs |
| **Tours** | 41 to 48 s on the ideal mesh, with the delay of the pose match |

## Each change

Single runs of seed 2 unless noted. "Seen" and "shown" are the times at which every floor had 90%.

| Change | Result |
|---|---|
| Before | Floors at 81 to 89% at 90 s |
| Tours, views in the briefing, tasks, reports every second | 83% at 65 s. The views did not hasten the match as hoped: it needs walls on both axes, which takes about 10 s of flight |
| Tours that climb at once | Worse: matches after up to 34 s, since another floor has rivals |
| The first 12 m on the entrance's floor | Matches after 11 to 20 s. Seen at 55 s |
| Tiles compared in one batch for each shard | Waits for a first read fell by 44%. Each shard had taken one tile a second |
| Report what was seen before a comparison, once that is saved | Shown at 70 s. A scout that kept seeing a tile had always had something unsaved |
| A follower forwards sightings, and a leader hands them over | One change of leader had dropped a shard's sightings for 20 s, and its table. Not measured alone |
| A contradiction of one patch is written | Its 0.12 m2 were under the least gain of 0.15, and held the tile back for good. Waits on contradictions fell by 46% |
| Fewer viewpoints (90% of a tile, a gain of 6) | 3 s better on the ideal mesh, but floor 0 stayed at 88% in the mission. Reverted |
| Fly directly to a far floor instead of the planned way | No difference in six runs. Deleted |
| Replicas match against the briefing | They verify after 8 to 14 s and share passages again. Seed 1, with the other changes: 60 s |
| No viewpoints outdoors | Two flats, ideal mesh: the upper floor at 48 s instead of never by 130 s, and 61 s without tours |
| No tours if the cells close a fifth of the indoors | A home with narrow doors took 80 s with tours, and 59 s without |

## Results

`time_to_resurveyed_s` on the cut, in single runs. All but one had a radio time of 220 s. Seed 11 had the scenario's 600 s, and was flown before replicas matched their poses.

| Seed | First sortie | Second |
|---|---|---|
| 1, which guided the design | 55 s | 60 s; 215 s before |
| 11 | 60 s | 70 s |
| 12 | 75 s | 65 s |
| 21 | 55 s | Not by 80 s, when the run ended |
| 22 | 80 s | Not by 80 s |
| 23 | 60 s | 65 s |

## The roofline, and why 20% is missed

On `incident-demo`, the target is 44 s. The first scout's match ends at 11 s and resets its voxel map, which costs 4 s. Two floors take 15 s, and the top floor's tours 15 s more: 45 s before
any radio. Reading, writing the differences and the feed add 8 to 10 s. The first sortie pays for none of the match, starts in the middle of a wall, and needs no more than it maps.

In a tower the climb decides, and the first drones need 9 s a floor because they must see each opening. The map has those openings. Giving them to the drones as passages was tried on the ideal
mesh (80 drones, 12 floors, seed 2): 90% of every floor was hit at 122 s, against 139 s without them and 127 s for a first flight. With three floors collapsed since the map, none of 240 drones
collided. But the generated collapses only open slabs. A real one can plug a shaft, a drone that climbs through a passage cannot see above itself, and one that hits the plug warns nobody, so
all followers would hit it too. That risk is not worth 12%, which would still miss the target. Not built.

Untried: keeping the voxel map through a small shift; a camera tilt; comparing with briefed views instead of reads; counting what the tours' transit sees.
