# World

Buildings, meshes, recordings and sensors.

## Decisions

| Entry | Decision |
|---|---|
| [parking-generator](decisions/parking-generator.md) | Generate slabs from a raster, and count only removed slab as collapsed |
| [flight-planner](decisions/flight-planner.md) | Plan every building with one voxel planner: a lattice of viewpoints plus a set cover |
| [mesh-loading](decisions/mesh-loading.md) | Infer a mesh's unit from its room heights, and its up axis from projected area |
| [real-sites](decisions/real-sites.md) | Tell rooms from earth, solids and stray faces, and check that readers drop nothing |
| [recordings-and-input](decisions/recordings-and-input.md) | Play a recording once through the unchanged swarm, and detect wrong settings by reprojection |
| [recording-checks](decisions/recording-checks.md) | Infer units and conventions from parallax, and skip frames that others see through |
| [bag-faults](decisions/bag-faults.md) | Scan bags instead of trusting their index, and infer the camera's mount and clock |
| [textures](decisions/textures.md) | One sampler for all true colours, and a flat colour from dense samples |
| [sensor-rendering](decisions/sensor-rendering.md) | Rasterize sensor frames instead of casting rays |
| [collapse-and-sensor-errors](decisions/collapse-and-sensor-errors.md) | Fit a collapse to the planned flights, and keep one ground truth per state of the building |
| [declared-axis-and-unit](decisions/declared-axis-and-unit.md) | A mesh's axis and unit are declared, not inferred |
| [declared-recording-axes](decisions/declared-recording-axes.md) | A recording's axes and units are declared, and geometry only vetoes |
| [mesh-readers](decisions/mesh-readers.md) | Which code parses a mesh |

## Bugs

| Entry | Bug |
|---|---|
| [apartment-block-read-on-its-side](bugs/apartment-block-read-on-its-side.md) | An apartment block was read on its side |
| [ascii-ply-with-tabs-refused](bugs/ascii-ply-with-tabs-refused.md) | An ASCII PLY with tabs was refused |
| [bag-transform-tree](bugs/bag-transform-tree.md) | Bags got another robot's poses, another camera's intrinsics or a fitted mount |
| [bounds-made-a-recording-unusable](bugs/bounds-made-a-recording-unusable.md) | With bounds, an exact map of a recording was not usable |
| [car-roofs-were-a-floor](bugs/car-roofs-were-a-floor.md) | The roofs of cars were a floor of a recording |
| [corner-window-passed-for-a-door](bugs/corner-window-passed-for-a-door.md) | A corner window laid a mesh on its side |
| [furniture-sets-the-unit](bugs/furniture-sets-the-unit.md) | Furniture set a mesh's unit |
| [gimbal-passed-for-the-tracker](bugs/gimbal-passed-for-the-tracker.md) | A gimbal passed for a bag's tracker |
| [half-level-beside-the-path-is-no-floor](bugs/half-level-beside-the-path-is-no-floor.md) | A half level beside a recording's path is no floor |
| [hall-in-inches-read-as-centimetres](bugs/hall-in-inches-read-as-centimetres.md) | A tall hall in inches was read as centimetres |
| [high-hall-read-on-its-side](bugs/high-hall-read-on-its-side.md) | A hall or corridor that is higher than wide was read on its side |
| [inverted-mesh-without-doors-was-accepted](bugs/inverted-mesh-without-doors-was-accepted.md) | A mesh without doorways was read upside down or on its side (narrowed) |
| [las-of-rotated-recording](bugs/las-of-rotated-recording.md) | The LAS of a levelled recording was not in the input's coordinates |
| [levelling-moved-the-site](bugs/levelling-moved-the-site.md) | Levelling moved a recording out of its bounds |
| [long-building-refused-as-a-tunnel](bugs/long-building-refused-as-a-tunnel.md) | A long building was refused as a tunnel |
| [mesh-axis-and-unit](bugs/mesh-axis-and-unit.md) | Meshes got a wrong up axis or unit without a warning |
| [mesh-colour-ranges-and-padded-stl](bugs/mesh-colour-ranges-and-padded-stl.md) | OBJ colours saturated, dark glTF colours were coarse, and a padded STL was refused |
| [mesh-features](bugs/mesh-features.md) | Valid mesh features gave wrong geometry |
| [narrow-tower-on-its-side](bugs/narrow-tower-on-its-side.md) | A narrow tower was laid on its side |
| [noisy-poses-doubled-a-time-offset](bugs/noisy-poses-doubled-a-time-offset.md) | Noisy poses doubled a time offset |
| [non-planar-polygon-was-filled](bugs/non-planar-polygon-was-filled.md) | A non-planar concave polygon was filled |
| [ordinary-houses-refused-as-corridors](bugs/ordinary-houses-refused-as-corridors.md) | Ordinary houses were refused as ambiguous |
| [ordinary-inputs-refused](bugs/ordinary-inputs-refused.md) | Ordinary files were refused, and one damaged image or page cost a whole bag |
| [ordinary-recordings-misread](bugs/ordinary-recordings-misread.md) | Four ordinary kinds of recording lost frames, or were refused |
| [oversized-meshes](bugs/oversized-meshes.md) | Oversized meshes crashed or hung instead of being refused |
| [pgm-depth-erased-walls](bugs/pgm-depth-erased-walls.md) | Invalid depth in a PGM erased walls |
| [phone-bag-without-turns-on-its-side](bugs/phone-bag-without-turns-on-its-side.md) | A phone's y-up bag without turns was read on its side |
| [pit-added-an-underground-floor](bugs/pit-added-an-underground-floor.md) | A pit gave a mesh a floor in the earth |
| [pitching-camera-refused](bugs/pitching-camera-refused.md) | An upright camera that pitches was refused |
| [poses-in-centimetres-passed-for-other-axes](bugs/poses-in-centimetres-passed-for-other-axes.md) | Poses in centimetres were accepted, as a building of 404 m |
| [quantized-draco-was-too-large](bugs/quantized-draco-was-too-large.md) | Quantized glTF under Draco was 32,767 times too large |
| [real-slope-was-levelled](bugs/real-slope-was-levelled.md) | A recording's real slope was levelled |
| [recording-up-axis](bugs/recording-up-axis.md) | A recording from a rolled or downward camera was mapped on its side |
| [refitted-offset-refused-an-earlier-run](bugs/refitted-offset-refused-an-earlier-run.md) | `report` refused an earlier run whose clock offset is now fitted better |
| [registered-depth-info-refused](bugs/registered-depth-info-refused.md) | A depth camera's own calibration was refused if it named the colour frame |
| [repeated-static-frame-excluded-the-robot](bugs/repeated-static-frame-excluded-the-robot.md) | A repeated static frame discarded the only robot's tf |
| [ribbed-open-garage-on-its-side](bugs/ribbed-open-garage-on-its-side.md) | An open garage with ribbed slabs was laid on its side |
| [robot-in-view](bugs/robot-in-view.md) | A robot's own bumper became obstacles along its track |
| [robot-part-with-dropouts-was-mapped](bugs/robot-part-with-dropouts-was-mapped.md) | A robot's part with missing readings stayed in the frames |
| [rolled-camera-without-turns-on-its-side](bugs/rolled-camera-without-turns-on-its-side.md) | A rolled camera that never turns was mapped on its side |
| [round-opening-in-a-large-deck-was-filled](bugs/round-opening-in-a-large-deck-was-filled.md) | A round opening in a large deck was filled |
| [setpoint-replaced-tracked-poses](bugs/setpoint-replaced-tracked-poses.md) | A setpoint topic replaced the tracked poses of a hovering drone |
| [skin-in-bind-pose-refused](bugs/skin-in-bind-pose-refused.md) | A glTF skin in its bind pose got the whole building refused |
| [sortie-region-in-utm-was-refused](bugs/sortie-region-in-utm-was-refused.md) | A sortie's region was refused in a UTM mesh's coordinates |
| [tilted-recording-gave-a-sloping-floor](bugs/tilted-recording-gave-a-sloping-floor.md) | A recording's tilted world gave a sloping floor |
| [time-offset-invented-or-missed](bugs/time-offset-invented-or-missed.md) | A time offset was invented from noisy poses, and a small one was missed |
| [upright-camera-in-a-narrow-room-refused](bugs/upright-camera-in-a-narrow-room-refused.md) | An upright camera in a narrow room was refused |
| [valid-tf-trees-were-refused](bugs/valid-tf-trees-were-refused.md) | Bags with an inverted tf tree or a long mast were refused |
| [year-taken-for-a-part-number](bugs/year-taken-for-a-part-number.md) | A year in a bag's name was taken for a part number |
