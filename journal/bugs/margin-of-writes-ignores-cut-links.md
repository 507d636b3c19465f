# The margin of writes ignored cut links

Fixed.

**Found by** an independent tester.

**How it showed.** With two sites cut apart, or one that the others could not call, `status` said that three more servers may fail. In the second case one was enough to stop writes. With two servers cut apart and three full, writes had stopped, and the margin was 0.

**Cause.** It counted the servers that heard six peers. It did not ask which peers, whether those could store, or whether they were heard through a third site. The alerts counted in the same way.

**Fix.** `status` tries every set of failures against the rules by which servers store and sign (R9, R41). A detour lasts while one helper is left. The table and a metric show detours.
No rule of Prometheus can do that, so each server with `--metrics` asks the others and exports the result of the same function.

**Cost.** Four small questions to each peer every 15 s. The margin speaks of the links between servers, since `status` cannot see those of a host.

**Test.** `TestTheMarginOfWritesAllowsForCutLinks` in `internal/cli/operate`, and the case with cut links in `deploy/prometheus/alerts_test.yml`.
