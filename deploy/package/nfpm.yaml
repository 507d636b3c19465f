# The .deb and the .rpm. scripts/package runs nfpm on this file, in a folder that has what it names.
name: shardwitness
arch: ${ARCH}
version: ${VERSION}
version_schema: none
section: admin
maintainer: The ShardWitness authors
homepage: https://github.com/shardwitness/shardwitness
license: Apache-2.0
description: A log store that can be trusted and rebuilt after three of its ten servers are taken
depends:
  - systemd
contents:
  - {src: shardwitness, dst: /usr/bin/shardwitness, file_info: {mode: 0755}}
  - {src: "*.service", dst: /usr/lib/systemd/system/}
  - {src: sysusers.conf, dst: /usr/lib/sysusers.d/shardwitness.conf}
  - {src: prometheus/alerts.yml, dst: /usr/share/shardwitness/prometheus/alerts.yml}
  - {src: prometheus/prometheus.yml, dst: /usr/share/shardwitness/prometheus/prometheus.yml}
  - {src: grafana/shardwitness.json, dst: /usr/share/shardwitness/grafana/shardwitness.json}
  - {src: LICENSE, dst: /usr/share/doc/shardwitness/copyright}
  - {dst: /etc/shardwitness, type: dir, file_info: {mode: 0755}}
scripts:
  postinstall: after-install
  preremove: before-removal
