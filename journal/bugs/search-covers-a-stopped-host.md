# A search calls a host covered whose emitter was stopped inside the window

Fixed.

`search --since 1h` gives its window no end if none of its hosts is running. A rebuild without an end has no finding for a last clean stop that lies inside the window.
So a host that an intruder had stopped half an hour before was "covered in full", and its bar was green up to now. A search of that one host is the likeliest way to meet this.

The code for this case read a field that is set only where the rebuild has the finding anyway. It now goes by the last life's stop.
A search of 40,000 stopped hosts showed it. `TestAHostThatWasStoppedInsideAWindowWithoutEndIsNotCovered` fails without the fix.
