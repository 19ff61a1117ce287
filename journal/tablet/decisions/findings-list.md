# The list of findings

## Voids

A low space is a connected area of a plan's low pixels. The top of a car is low too, under an intact slab, and made up many of them. So a raised pixel counts only if its ceiling is a metre below the
next floor. One `field` map then has 57 low spaces, and 5 unseen ones beside a finding. Listing all unseen spaces would give about 50 a floor, most of them cars.

An unseen space is cut off 3 m from its finding. Otherwise an unexplored wing is one entry. A person who is reported ahead of the map has none, since all around it is unseen.

Voids need every floor's plan: 9 s for `field` from a cold start, and 5 ms after that. People take 2 ms. So the page polls people always, and voids only while their list is open.

## Decisions

A void has no identity: its centre moves while the map grows. So a decision stores the finding's position, and belongs to whichever finding is there. It also fixes the label, and stays listed
if a confirmed finding loses its evidence. Concurrent decisions resolve to the most cautious, not to the latest, since a rejection that hides a confirmation could cost a life.

## The page

- A list that sorts itself moves another row under the finger, and **Reject** then hits the wrong person. So rows keep their order until **Rank again**.
- Unsearched floor was first a seventh view. That pushed two views off a phone's header, so the plan now shows it while the list is open.
- "Confidence 100%" read as a certainty. It is now a score.
- The labels of unreviewed voids covered up to 5% of a GeoTIFF's plan, so the image has only people and confirmed voids.
