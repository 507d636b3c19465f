# Released builds erase dead copies of keys, which needs this experiment.
export GOEXPERIMENT := runtimesecret

.PHONY: build test

build:
	CGO_ENABLED=0 go build -trimpath -o bin/ ./cmd/...

test:
	go test ./...
