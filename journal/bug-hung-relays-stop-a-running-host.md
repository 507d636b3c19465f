# With all relays hung, a running host saves nothing for a minute or more

Open.

**How it shows.** With 40 hung relays and ten ready servers, a host first saves after 6 to 66 s. If four servers then restart, it saves nothing for another 30 to 90 s. Nothing is lost. That breaks promises 40 and 41.

**Cause.** `Outbox.reviewProgress` spreads the first direct call over 1.5 s for each relay, and `dialler.pause` waits long after a failed call. Only a host that is [about to give up](bug-gives-up-after-servers-return.md) ends those waits.

**What is left to try.** No fix has been built yet. Cap the first wait. Call a needed server again after a few seconds if the last call was refused, since that costs it nothing.

**Test.** `TestARunningHostSavesSoonWhileAllRelaysHang` and `TestARunningHostFindsServersThatHaveReturnedWhileAllRelaysHang`. Expected to fail.
