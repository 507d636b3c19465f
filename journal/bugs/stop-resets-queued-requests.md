# A stop reset the HTTP requests that the kernel had queued

Fixed.

**How it showed.** By reading. Clients sent requests and left while the emitter was paused, and the signal came before it went on. They were not sealed.

**Cause.** The listeners for HTTP and OTLP closed at once. Those for syslog and RELP first take their queues.

**Fix.** They now wait until the queue has been empty and each connection's first request has been read, for up to half a second. What is left gets a note.
The first attempt waited only for the queue. On a loaded machine, up to 36 of 40 requests were then accepted and refused.

**Cost.** A stop takes 0.1 s longer.

**Test.** `TestAStopSealsWhatTheInputsHadAtTheSignal`, in the case `requests`.

**Found by** an independent tester.
