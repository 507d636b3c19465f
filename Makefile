# Released builds erase dead copies of keys, which needs this experiment.
export GOEXPERIMENT := runtimesecret

BUILD := CGO_ENABLED=0 go build -trimpath

.PHONY: build demo test race slow sim planted soak promises upgrade bench fuzz dist index clean

# Two static programs: bin/shardwitness, the product, and bin/swlab.
build:
	$(BUILD) -o bin/ ./cmd/...

# Ten servers, a breach and a rebuild, in a temporary folder.
demo: build
	scripts/demo

# The quick tests, which need only Go and two cores. With KNOWN_BUGS=fail, the tests of open bugs fail.
# Any others: TESTFLAGS='-run Rotat ./test', JOB=NAME for one that has failed, or SUITES from tools/queue/suites.go.
test:
	@go run ./tools/queue -suites '$(SUITES)' -job '$(JOB)' $(TESTFLAGS)

# All but the slow tests under the race detector, which makes a cluster ten times as heavy. A release must pass this too.
race:
	@go run ./tools/queue -suites race $(TESTFLAGS)

# The tests that take minutes or gigabytes.
slow:
	@go run ./tools/queue -suites slow $(TESTFLAGS)

# Seeded schedules of faults in the simulator, on all cores: see docs/simulator.md.
SEEDS ?= 1-200
sim:
	@go run ./internal/lab/sim/build
	@bin/sim -seeds $(SEEDS) $(SIMFLAGS)

# Shows that the simulator catches each planted bug whose name matches BUGS.
BUGS ?= .
planted:
	@go run ./internal/lab/sim/build -planted '$(BUGS)' $(SIMFLAGS)

# Random fault schedules, with new seeds each time. SOAKFLAGS='--seed N --runs 1' repeats one.
soak: build
	bin/swlab soak $(SOAKFLAGS)

# Records real clients while real processes fail, and holds the record against each promise:
# see test/promises/README.md.
PROMISEFLAGS ?= --scenario all
promises: build
	python3 test/promises/check.py $(PROMISEFLAGS)

# Has the release OLD write a cluster, and upgrades that to this checkout, once stopped and once under load.
# An earlier release than BRIDGE gets there under load only by way of that.
BRIDGE = 42feac1f
OLD ?= $(BRIDGE)
upgrade: build
	set -e; work=$$(mktemp -d); trap 'rm -r $$work' EXIT; releases=$(OLD); programs=; \
		git merge-base --is-ancestor $(BRIDGE) $(OLD) || releases="$(OLD) $(BRIDGE)"; \
		for release in $$releases; do \
			mkdir $$work/$$release; git archive $$release | tar -x -C $$work/$$release; \
			$(MAKE) -C $$work/$$release build; programs="$$programs $$work/$$release/bin"; \
		done; \
		python3 -B test/upgrade/upgrade.py $$programs bin

# Ours beside NATS JetStream, syslog-ng and journald: see tools/peers/README.md.
bench: build
	cd tools/peers && $(BUILD) -o ../../bin/ . tool
	bin/peers $(BENCHFLAGS)

# Each part compiles with other flags, so 'make -j' can run them side by side without repeating work.
GO_LINTS := lint-as-released lint-other-tags lint-other-systems lint-peers
.PHONY: lint lint-python $(GO_LINTS)
lint: $(GO_LINTS) lint-python

$(GO_LINTS):
	scripts/lint-go $(@:lint-%=%)

lint-python:
	scripts/lint-python

# Gives every Fuzz function that matches FUZZ, in PACKAGES, this many INPUTS. Only our
# code and the decoders under it count for coverage: go test -fuzz would also count the
# ciphers and Pebble, and be three times slower for it.
INPUTS ?= 100000
FUZZ ?= .
PACKAGES ?= ./...
COVERED := ./... encoding/... google.golang.org/protobuf/encoding/...
fuzz:
	@set -e; for dir in $$(go list -f '{{.Dir}}' $(PACKAGES)); do \
		for name in $$(grep -shoP '^func \KFuzz\w*' $$dir/*_test.go | grep -E '$(FUZZ)'); do \
			echo "== $$name in .$${dir#$(CURDIR)}"; \
			go test -c -o bin/fuzz $(foreach p,$(COVERED),-gcflags=$p=-d=libfuzzer) $$dir; \
			(cd $$dir && $(CURDIR)/bin/fuzz -test.run '^$$' -test.fuzz "^$$name\$$" -test.fuzztime $(INPUTS)x \
				-test.fuzzminimizetime 100x -test.fuzzcachedir $(CURDIR)/bin/corpus/$${dir##*/}); \
		done; \
	done

# An archive, a .deb and an .rpm for each architecture. Before the first tag, the version counts the commits.
VERSION ?= $(shell git describe --tags --match 'v*' --dirty 2>/dev/null || \
	echo v0.0.0-$$(git rev-list --count HEAD || echo 0)-g$$(git describe --always --dirty --exclude '*' || echo 0))
dist:
	scripts/dist $(VERSION)

# The list of known issues and the journal's indexes, from the journal's files.
index:
	go run ./tools/index

clean:
	rm -rf bin dist
