# Tablet

Plans, routes, markers, the page and exports.

## Decisions

| Entry | Decision |
|---|---|
| [viewer-architecture](decisions/viewer-architecture.md) | Serve from a child process, draw with plain WebGL2, and keep minimum versions in the browser |
| [tablet-freshness](decisions/tablet-freshness.md) | Judge a region by the drones last heard in it, from reports that carry ages |
| [floor-completeness](decisions/floor-completeness.md) | Count unknown space only where explored space opens into it, inside the finished sides |
| [viewer-changes](decisions/viewer-changes.md) | Announce a change by comparing each tile's cells with its history |
| [viewer-field-use](decisions/viewer-field-use.md) | Keep drafts in the browser, print holes above labels, and batch identical reads |
| [growing-map](decisions/growing-map.md) | Share computations, read the map when a request's turn comes, and never route on an old graph |
| [viewer-floor-plans](decisions/viewer-floor-plans.md) | Derive plans from cells and surface together, and widen holes by one pixel |
| [textured-views](decisions/textured-views.md) | Bake atlases for the nearest tiles, and ray-cast pictures on the server |
| [viewer-routes](decisions/viewer-routes.md) | People walk on pixels of surface and drones fly in cells, with one search |
| [observation-times](decisions/observation-times.md) | Observation times instead of "current" |
| [operator-registers](decisions/operator-registers.md) | All operator state is one store of multi-value registers |
| [markers-across-sorties](decisions/markers-across-sorties.md) | A tablet proves that it has an earlier sortie's markers, or says that it may lack them |
| [volume-accounting](decisions/volume-accounting.md) | Progress accounts for the whole search box |
| [handover](decisions/handover.md) | Filter one history of changes by sortie, and mark stairs only beside a wall |
| [map-coordinates](decisions/map-coordinates.md) | Keep nodes in local metres, and convert on the tablet |
| [findings-list](decisions/findings-list.md) | Tie a decision to a position, and keep the rows still |
| [marker-ids-and-numbers](decisions/marker-ids-and-numbers.md) | A marker's id is its key, and its number has one issuer |

## Bugs

| Entry | Bug |
|---|---|
| [answers-lacked-operator-writes-silently](bugs/answers-lacked-operator-writes-silently.md) | Answers lacked saved markers or coordinates, and did not say so |
| [banners-hid-the-notices](bugs/banners-hid-the-notices.md) | On a phone, two banners hid every other warning |
| [bridges-kept-or-restored-deleted-victims](bugs/bridges-kept-or-restored-deleted-victims.md) | TAK and Foxglove kept deleted victims, restored old text, or got nothing new |
| [cached-plan-stood-for-a-lost-version](bugs/cached-plan-stood-for-a-lost-version.md) | After a wipe, the page drew an announced collapse as floor, from a cached plan |
| [carried-positions-cleared-a-cut-off-floor](bugs/carried-positions-cleared-a-cut-off-floor.md) | Positions that a relay carried out cleared a cut-off floor |
| [changes-starved-marker-copies](bugs/changes-starved-marker-copies.md) | After a large collapse, new markers got no copy for over a minute, and a wipe lost them |
| [changes-were-doubled-and-misdated](bugs/changes-were-doubled-and-misdated.md) | Changes were doubled, misdated, missing or false |
| [clear-removed-an-unseen-region](bugs/clear-removed-an-unseen-region.md) | Undo and Clear removed another operator's priority region |
| [coauthor-signed-the-opposite](bugs/coauthor-signed-the-opposite.md) | A death notice was signed by the doctor who had written "alive" |
| [collapse-ended-the-saving-of-markers](bugs/collapse-ended-the-saving-of-markers.md) | One collapse ended the saving of markers |
| [collapsed-deck-turned-white](bugs/collapsed-deck-turned-white.md) | A mezzanine that collapsed turned white on the page |
| [collect-ignored-marker-copies](bugs/collect-ignored-marker-copies.md) | `collect` omitted a victim that all replicas held |
| [complete-before-the-wing](bugs/complete-before-the-wing.md) | A floor was Complete while a wing, or half of its one room, was unmapped |
| [complete-floor-with-a-gap](bugs/complete-floor-with-a-gap.md) | A floor was Complete with a gap in its surface |
| [complete-with-a-sealed-flat](bugs/complete-with-a-sealed-flat.md) | A storey was Complete with one of its two flats unexplored |
| [conclusions-from-a-forgotten-past](bugs/conclusions-from-a-forgotten-past.md) | A wiped tablet drew conclusions from what it had forgotten |
| [concurrent-marker-edits](bugs/concurrent-marker-edits.md) | With two tablets, an earlier edit erased a later one, and two markers shared a number |
| [confirmed-marker-writes-were-undone](bugs/confirmed-marker-writes-were-undone.md) | A spare or resumed tablet confirmed marker writes, and undid them when the copies returned |
| [correcting-tap-saved-a-victim](bugs/correcting-tap-saved-a-victim.md) | A second tap during a move started a new victim |
| [covered-deck-lost-its-plan](bugs/covered-deck-lost-its-plan.md) | A mezzanine on which a slab landed lost its plan, and its victim appeared on the ground |
| [covered-void-was-black](bugs/covered-void-was-black.md) | An unexplored void under a fallen slab was black on a Complete floor |
| [crawl-voids-were-black](bugs/crawl-voids-were-black.md) | Voids up to 1.15 m high were black, and a start in one lay on its slab |
| [current-despite-outstanding-evidence](bugs/current-despite-outstanding-evidence.md) | Tiles were "current" although their evidence was still on its way |
| [damaged-markers](bugs/damaged-markers.md) | One damaged byte in the markers' file blocked the whole map |
| [deck-beside-another-was-blocked](bugs/deck-beside-another-was-blocked.md) | A deck 0.45 m above another was blocked, and the ground counted twice |
| [deck-numbers-shift](bugs/deck-numbers-shift.md) | A deck's number changes when a lower deck appears |
| [decks-on-no-plan](bugs/decks-on-no-plan.md) | Split levels and roof decks were on no plan, while the building was Complete |
| [deleted-marker-returned-after-a-repeated-edit](bugs/deleted-marker-returned-after-a-repeated-edit.md) | A deleted marker returned under a new number after a repeated edit (narrowed) |
| [deletion-by-an-ambiguous-id](bugs/deletion-by-an-ambiguous-id.md) | A request could delete another marker that had the same number |
| [deletion-removed-another-marker](bugs/deletion-removed-another-marker.md) | After Move markers, a deletion removed another marker |
| [dialog-called-a-stall-healed](bugs/dialog-called-a-stall-healed.md) | After the tablet's restart, the recovery dialog said "No longer stalled" of stalled regions |
| [dismissal-hid-a-second-collapse](bugs/dismissal-hid-a-second-collapse.md) | A second collapse beside a dismissed one was never announced |
| [dock-cut-off-its-hall](bugs/dock-cut-off-its-hall.md) | A dock of 1.3 m cut its whole hall off at that height |
| [download-on-a-full-disk](bugs/download-on-a-full-disk.md) | A download on a full disk answered a bare 500 |
| [draft-merged-a-rolled-back-marker](bugs/draft-merged-a-rolled-back-marker.md) | The page merged a rolled-back marker into a draft, as another operator's edit |
| [draft-unsavable-after-a-wipe](bugs/draft-unsavable-after-a-wipe.md) | An edit of a marker that a wipe had taken could never be saved |
| [earlier-write-reverted-a-later-edit](bugs/earlier-write-reverted-a-later-edit.md) | An earlier marker write reverted or deleted a later edit that was confirmed and copied |
| [export-after-a-rollback](bugs/export-after-a-rollback.md) | The page exported and measured versions below those that it had shown |
| [export-removed-another-map](bugs/export-removed-another-map.md) | A ROS export removed the user's other map, whose name ended in `_deck1` |
| [exports-lacked-markers-silently](bugs/exports-lacked-markers-silently.md) | Exports lacked markers, or held an earlier map, without saying so |
| [exports-stop-server](bugs/exports-stop-server.md) | One marker's text broke every PDF, and exports exhausted or blocked the server |
| [fallen-slab-inherited-verification](bugs/fallen-slab-inherited-verification.md) | A fallen slab had the verification of the floor under it |
| [false-and-missing-changes](bugs/false-and-missing-changes.md) | "Changed" was false under drift, missing for small holes, and forgotten in a wipe |
| [false-shafts-in-a-ramp](bugs/false-shafts-in-a-ramp.md) | False shafts closed a ramp |
| [first-attempt-replaced-its-retry](bugs/first-attempt-replaced-its-retry.md) | An unanswered first attempt replaced its confirmed retry on another tablet |
| [flipped-row-id-froze-the-page](bugs/flipped-row-id-froze-the-page.md) | A flipped row id froze the served map |
| [floor-exports](bugs/floor-exports.md) | A floor's export held other floors |
| [floor-glb-omitted-ramps](bugs/floor-glb-omitted-ramps.md) | The upper part of each ramp was in no floor's GLB |
| [floor-read-as-never-observed](bugs/floor-read-as-never-observed.md) | A visited floor read as unobserved since the launch |
| [forgotten-radii-and-ages](bugs/forgotten-radii-and-ages.md) | Forgotten error radii and ages read as exact and fresh |
| [full-disk-stops-tablet](bugs/full-disk-stops-tablet.md) | Two seconds of a full disk ended the tablet and its page |
| [future-observation-time-counted-as-now](bugs/future-observation-time-counted-as-now.md) | After a wipe, tiles of scouts whose clocks were ahead counted as just observed |
| [gates-with-thin-posts-stay-closed](bugs/gates-with-thin-posts-stay-closed.md) | An open gate between thin posts stays closed (open) |
| [gis-exports-hid-or-misplaced-upper-floors](bugs/gis-exports-hid-or-misplaced-upper-floors.md) | GIS exports hid upper floors' victims, drew routes a floor too low, and cut labels off |
| [half-level-on-two-floors](bugs/half-level-on-two-floors.md) | A half level's markers and collapses were on another floor's plan than the one that showed it |
| [hazard-on-stairs](bugs/hazard-on-stairs.md) | A route ignored a hazard on the stairs below the marker's floor |
| [holes-in-the-lowest-floor-were-unknown](bugs/holes-in-the-lowest-floor-were-unknown.md) | No hole in a mesh's lowest floor was red |
| [hovering-relay-kept-a-floor-unheard](bugs/hovering-relay-kept-a-floor-unheard.md) | Behind a relay that hovers, a floor without its own relay had "No contact" for good |
| [idle-full-replica-looked-healthy](bugs/idle-full-replica-looked-healthy.md) | A full replica counted as healthy once nobody wrote to it |
| [last-open-pixel-of-a-hole](bugs/last-open-pixel-of-a-hole.md) | Routes crossed overhung holes and unseen treads without a warning |
| [late-rail-announced-as-debris](bugs/late-rail-announced-as-debris.md) | A thin rail that is found late is announced as new debris |
| [late-surface-announced-as-a-change](bugs/late-surface-announced-as-a-change.md) | Surface that was found late was announced as a change |
| [later-sortie-saved-no-marker](bugs/later-sortie-saved-no-marker.md) | A later sortie saved no marker after the loss of one holder |
| [lost-holder-was-never-removed](bugs/lost-holder-was-never-removed.md) | A destroyed holder was never removed, so later restarts ended all saving |
| [lost-write-was-answered-as-saved](bugs/lost-write-was-answered-as-saved.md) | A write that the tablet's file had lost was answered as saved |
| [low-partitions-were-white](bugs/low-partitions-were-white.md) | Partitions up to 0.7 m high were white on the plan and free in the ROS map |
| [map-against-true-mesh](bugs/map-against-true-mesh.md) | No test compared plans and routes with varied true buildings |
| [map-tap-pressed-a-button](bugs/map-tap-pressed-a-button.md) | One tap on the map could save a victim, or turn a route into a drone's |
| [marker-drafts](bugs/marker-drafts.md) | The page lost drafts, and made victims and words that nobody had entered |
| [marker-height-on-another-floor](bugs/marker-height-on-another-floor.md) | A marker's height was on another floor than its own |
| [marker-ids](bugs/marker-ids.md) | A request could delete another marker, and a retry restored a deleted one |
| [marker-numbers-changed](bugs/marker-numbers-changed.md) | Saved markers changed their numbers, or shared one |
| [missing-and-wrong-warnings](bugs/missing-and-wrong-warnings.md) | Warnings were missing, named the wrong cause, or never cleared |
| [narrow-windows-prevent-complete](bugs/narrow-windows-prevent-complete.md) | Narrow, low windows keep a mapped floor from being Complete (open) |
| [no-people-without-a-detector](bugs/no-people-without-a-detector.md) | Drones without a thermal camera reported "0 possible people" |
| [notice-outlasted-a-restored-region](bugs/notice-outlasted-a-restored-region.md) | The notice of a lost region stayed after its restoration |
| [open-page-lost-changes-after-a-quick-refill](bugs/open-page-lost-changes-after-a-quick-refill.md) | An open page lost "Changed" when a wiped tablet refilled quickly |
| [open-riser-stairs-lack-a-route](bugs/open-riser-stairs-lack-a-route.md) | Stairs with open risers often get no route (open) |
| [order-to-land-waited-for-disk-and-readers](bugs/order-to-land-waited-for-disk-and-readers.md) | The order to land waited for the tablet's disk and for other clients |
| [overstated-headroom](bugs/overstated-headroom.md) | Headroom was overstated under slabs and beams |
| [page-claimed-what-was-not-so](bugs/page-claimed-what-was-not-so.md) | The page claimed flights, ends, depths and histories that were not so |
| [page-could-not-land-on-a-failed-disk](bugs/page-could-not-land-on-a-failed-disk.md) | With a failing disk, the page could not order a landing |
| [page-ignored-a-grown-error-radius](bugs/page-ignored-a-grown-error-radius.md) | The page kept verified floor after its error radius had grown |
| [page-removed-what-it-had-not-shown](bugs/page-removed-what-it-had-not-shown.md) | The page removed what it had not shown |
| [page-replaced-saved-choices](bugs/page-replaced-saved-choices.md) | The page replaced choices, requests and drafts that its operator had not seen |
| [parapet-over-a-door-was-an-opening](bugs/parapet-over-a-door-was-an-opening.md) | A mapped roof deck was never Complete |
| [paused-supervisor](bugs/paused-supervisor.md) | While its supervisor was paused, the tablet served a frozen status as current |
| [pdf-omitted-a-frozen-map](bugs/pdf-omitted-a-frozen-map.md) | With the tablet's disk full, the PDF blamed the radio and tiles stayed current |
| [person-seen-only-by-a-replica-was-lost](bugs/person-seen-only-by-a-replica-was-lost.md) | A person whom only a replica had seen was lost with the tablet's disk |
| [points-on-the-wrong-deck](bugs/points-on-the-wrong-deck.md) | Inspect and a route's labels mixed up the decks of a floor |
| [printed-label-under-a-marker](bugs/printed-label-under-a-marker.md) | In the PDF, a marker's icon could cover text |
| [priority-region-needed-a-page](bugs/priority-region-needed-a-page.md) | A priority region sent nobody while tablet 0 had no page |
| [reachable-landing](bugs/reachable-landing.md) | A floor was reachable although no route led onto it |
| [reader-rolled-back-the-marker-file](bugs/reader-rolled-back-the-marker-file.md) | `collect` changed the marker file of a killed tablet, or refused a read-only copy |
| [recovered-region-was-called-healed](bugs/recovered-region-was-called-healed.md) | A recovered region was called healed |
| [recovery-dialog-after-a-wipe](bugs/recovery-dialog-after-a-wipe.md) | "The tablet keeps what it shows now" was false after a wipe |
| [regions-shared-one-time](bugs/regions-shared-one-time.md) | A guarded request removed a priority region that its author had not seen |
| [removed-surface-inherited-a-time](bugs/removed-surface-inherited-a-time.md) | A view that lacked debris inherited the time of one that had it |
| [repeated-post-reported-a-deleted-marker](bugs/repeated-post-reported-a-deleted-marker.md) | A repeated POST got 201 for a deleted marker |
| [replaced-tablet-with-a-slow-clock](bugs/replaced-tablet-with-a-slow-clock.md) | A replaced tablet with a slow clock and a late link used marker ids again |
| [reset-of-coordinates-had-no-receipt](bugs/reset-of-coordinates-had-no-receipt.md) | A pending reset of the coordinates had no receipt |
| [restart-reads-all-markers-again](bugs/restart-reads-all-markers-again.md) | One uncopied marker makes a restarted tablet read all copies again |
| [retry-repeats-corrected-words](bugs/retry-repeats-corrected-words.md) | A retry after someone's correction offered both wordings |
| [reused-sequence-kept-an-old-tile](bugs/reused-sequence-kept-an-old-tile.md) | A sequence that a wiped tablet used again could keep an old tile on the page |
| [rollback-across-a-recovery](bugs/rollback-across-a-recovery.md) | A tablet disk from before a recovery made versions fall, with every shard in reach |
| [rollback-froze-another-floors-plan](bugs/rollback-froze-another-floors-plan.md) | After the tablet's wipe, a new hole stayed white on an open page |
| [rollback-hid-confirmed-markers](bugs/rollback-hid-confirmed-markers.md) | After a rollback out of range, confirmed markers vanished without a warning |
| [ros-map-steps](bugs/ros-map-steps.md) | The ROS map showed obstacles, trenches and stairs as free |
| [route-began-beyond-a-pipe](bugs/route-began-beyond-a-pipe.md) | A route from beside a pipe began on its far side |
| [route-card-hid-its-limits](bugs/route-card-hid-its-limits.md) | The route's card invited requests without end, and did not warn of a tight route |
| [route-crosses-a-missing-top-tread](bugs/route-crosses-a-missing-top-tread.md) | A route crosses a missing top tread without a drop warning |
| [route-end-on-the-floor-above](bugs/route-end-on-the-floor-above.md) | A route to a high point of a room ended on the floor above |
| [route-line-hid-its-warnings](bugs/route-line-hid-its-warnings.md) | A route's line showed one drop, no hazard, and a floor that it did not reach |
| [route-outlived-a-lost-request](bugs/route-outlived-a-lost-request.md) | After a Wi-Fi outage, a live page kept its route through a new hazard for 85 s |
| [route-refresh-missed-a-wipe](bugs/route-refresh-missed-a-wipe.md) | The rule for requesting a route again missed a collapse after a wipe |
| [route-start-behind-a-wall](bugs/route-start-behind-a-wall.md) | A route from beside a wall began on its other side |
| [route-width-at-its-ends](bugs/route-width-at-its-ends.md) | A route's width ignored its first and last metres |
| [routes-before-the-markers-returned](bugs/routes-before-the-markers-returned.md) | A wiped tablet routed through saved hazards until its markers were back |
| [routes-climbed-beams-and-barriers](bugs/routes-climbed-beams-and-barriers.md) | Routes climbed narrow beams, seat backs and steps of 0.6 m |
| [routes-cross-a-low-rail-beside-a-step](bugs/routes-cross-a-low-rail-beside-a-step.md) | A route crossed a knee-high rail beside a step |
| [routes-cross-unknown-pixels](bugs/routes-cross-unknown-pixels.md) | Routes cross pixels that the plan shows as unknown |
| [routes-crossed-gaps-in-a-rail](bugs/routes-crossed-gaps-in-a-rail.md) | Routes passed through the gaps in a single mapped rail |
| [routes-ignored-red-holes](bugs/routes-ignored-red-holes.md) | Routes passed red holes without a warning |
| [scout-without-a-camera-kept-its-task](bugs/scout-without-a-camera-kept-its-task.md) | A scout whose camera had failed kept the priority region, which was shown as observed |
| [second-collapse-was-not-announced](bugs/second-collapse-was-not-announced.md) | A second collapse inside or under the first raised no banner |
| [sheet-drew-a-change-of-another-deck](bugs/sheet-drew-a-change-of-another-deck.md) | A deck's collapse was outlined on every sheet of its floor, without "above" |
| [silent-scout-is-assumed-to-stay-near](bugs/silent-scout-is-assumed-to-stay-near.md) | Tiles stayed current while a scout out of range mapped them |
| [site-coordinates-omitted-the-rotation](bugs/site-coordinates-omitted-the-rotation.md) | The PDF and the PLY gave wrong site coordinates |
| [slab-edges-closed-aisles](bugs/slab-edges-closed-aisles.md) | Ragged edges of slabs counted as rails, whose continuations closed bare aisles |
| [solid-ramp-counted-as-a-void](bugs/solid-ramp-counted-as-a-void.md) | The solid under a ramp, and the inside of a parapet, counted as unexplored voids |
| [solid-stairs-lacked-a-route](bugs/solid-stairs-lacked-a-route.md) | Solid stairs have no route while their top tread is unmapped |
| [stairs-close-as-evidence-arrives](bugs/stairs-close-as-evidence-arrives.md) | A stretcher's way up intact stairs closes as evidence arrives |
| [start-check-sampled-every-floor](bugs/start-check-sampled-every-floor.md) | A route took up to 20 s in a building of twelve floors |
| [statuses-grew-without-a-bound](bugs/statuses-grew-without-a-bound.md) | A tablet's statuses grew by 3.7 GB in 72 hours, and each check read all of them |
| [stopped-sensors-were-listed-as-failing](bugs/stopped-sensors-were-listed-as-failing.md) | After a planned mission's end, healthy scouts were listed as "Camera or disk failing" |
| [sunken-deck-had-no-plan](bugs/sunken-deck-had-no-plan.md) | A deck below the lowest floor level was on no plan |
| [sunken-deck-marker-a-floor-too-low](bugs/sunken-deck-marker-a-floor-too-low.md) | A victim marked in 3D on a sunken deck was saved one floor too low |
| [sunken-deck-was-exported-with-the-floor-below](bugs/sunken-deck-was-exported-with-the-floor-below.md) | A floor's sunken deck was exported with the floor below |
| [tablet-wipe-ended-a-cut-off](bugs/tablet-wipe-ended-a-cut-off.md) | The tablet's wipe ended "Cut off" while all scouts were out of range |
| [tall-debris-was-not-announced](bugs/tall-debris-was-not-announced.md) | Debris that reached the ceiling was not announced |
| [token-travelled-in-clear-text](bugs/token-travelled-in-clear-text.md) | On a public address, the token travelled in clear text |
| [unmarked-shafts-and-edges](bugs/unmarked-shafts-and-edges.md) | Shafts, holes in slopes and open edges were not red, and routes passed them without a warning |
| [versions-fell-after-a-tablet-restart](bugs/versions-fell-after-a-tablet-restart.md) | HTTP clients saw versions fall after the tablet's wipe, and some answers named none |
| [view-changed-tak-uids](bugs/view-changed-tak-uids.md) | `view` changed the uids of TAK's items |
| [view-spoke-for-a-live-site](bugs/view-spoke-for-a-live-site.md) | `view` and `export` took a live site for a finished run |
| [visit-from-another-floor](bugs/visit-from-another-floor.md) | A scout on another floor counted as a visit |
| [voids-were-misplaced](bugs/voids-were-misplaced.md) | Voids had the wrong way in, size, height and id |
| [walls-older-than-their-tile](bugs/walls-older-than-their-tile.md) | Walls are older than their tile's time |
| [winning-edit-overwrote-the-tablets-own](bugs/winning-edit-overwrote-the-tablets-own.md) | A tablet that could not write its markers overwrote the copies of its own edit |
| [wipe-erases-radii-of-late-drift](bugs/wipe-erases-radii-of-late-drift.md) | A wipe erased the error radii if drift was proven after the last delta |
| [wipe-forgot-a-silent-scout](bugs/wipe-forgot-a-silent-scout.md) | A wiped tablet trusted the tiles around a silent scout |
| [wrong-measurements](bugs/wrong-measurements.md) | Measure overstated ledges, and outlived its map |
