# Two made-up stamps made an export unusable

An independent test of the clients gave `UnmarshalBinary` a stamp of incarnation 0, and one whose HLC was so high that the receiver's next lay past the year 2116. Both were
saved, and the receiver's export was then refused.

Both are now refused as malformed: an HLC must leave 18 minutes of room. To stop the HLC's time at the limit was tried first, but its counter must then grow past what is exact
in a float. `TestNoStampMakesItsReceiversEventsUnacceptable` shows it.
