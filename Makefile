VENV := .venv
BIN := $(VENV)/bin
LOWEST := $(VENV)/lowest
TAKY := $(VENV)/taky
INSTALLED := $(VENV)/.installed

.PHONY: run test lint pytest test-lowest lock

run: $(INSTALLED)
	$(BIN)/tilemesh run field-demo --output runs/field-demo-$$(date +%Y%m%d-%H%M%S)

# With `make --jobs`, the static checks run beside pytest.
test: lint pytest

lint: $(INSTALLED)
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports

# The kernels are compiled first, since every worker would otherwise compile them all. The workers
# already fill the cores, so each gets only two for a mission of its own.
pytest: $(INSTALLED) $(TAKY)/bin/taky
	$(BIN)/python -c 'from tilemesh.evaluation import precompilation as p; from tilemesh.viewer import warm_up as w; p.precompile_kernels(*w.PAGE_TASKS)'
	TILEMESH_WORKERS=2 $(BIN)/pytest --numprocesses logical --maxprocesses 32 --dist worksteal --durations 15

# A short mission on the lowest versions that pyproject.toml declares.
test-lowest: $(INSTALLED)
	$(BIN)/uv venv --quiet --clear --python $(BIN)/python $(LOWEST)
	$(BIN)/uv pip install --quiet --python $(LOWEST)/bin/python --resolution lowest-direct \
		--reinstall-package tilemesh --requirement pyproject.toml .
	$(LOWEST)/bin/tilemesh simulate --help >/dev/null
	$(LOWEST)/bin/tilemesh simulate demo --set duration_s=70 \
		--set "site={origin=[48,2,80], heading_deg=30}" --output $(LOWEST)/run
	for format in glb las pdf geojson tif; do \
		$(LOWEST)/bin/tilemesh export $(LOWEST)/run --floor 0 --output $(LOWEST)/map.$$format || exit; \
	done
	$(LOWEST)/bin/tilemesh inspect demo --set building.kind=mesh \
		--set building.path=$(abspath $(LOWEST))/map.glb --output $(LOWEST)/inspection.png

# The tests' TAK server has its own environment, since it needs an old setuptools.
$(TAKY)/bin/taky: | $(INSTALLED)
	$(BIN)/uv venv --quiet --clear --python $(BIN)/python $(TAKY)
	$(BIN)/uv pip install --quiet --python $(TAKY)/bin/python taky==0.10 'setuptools<81'

lock: $(INSTALLED)
	$(BIN)/uv pip compile pyproject.toml --extra dev --universal --python-version 3.11 \
		--no-header --no-annotate --quiet --output-file requirements.lock

$(INSTALLED): pyproject.toml requirements.lock
	python3 -m venv $(VENV)
	$(BIN)/pip install --quiet uv
	$(BIN)/uv pip install --quiet --python $(BIN)/python --compile-bytecode \
		--requirement requirements.lock --editable .
	touch $@
