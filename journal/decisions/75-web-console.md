# 75 Web console

## The bar

On the scale of a whole log the visible, commit and durable points fall on one pixel. A logarithmic axis would separate
them, but would hide how much a slow consumer pins, which is the main question. The bar is linear, and a second panel
magnifies its end around the commit point. Every checkpoint has a tick; close ones share a stack of dots with a count,
and only the six furthest behind are named.

Screenshots from Chromium changed these: the decisions were below the fold, the floor line ran through names, stacks of
dots had counts only where there was room, `ledger 265` read as an offset, and an empty log showed records in the
magnified panel.

## Many logs

Retention figures need one query per log, which wakes it. The list therefore queries only the 25 logs on the page. With
10,000 logs on one node, on a shared machine, the first page took 0.6 s and a search 0.5 s. *Fullest first* queries all
of them once, streamed, and took 5.8 s. Listing still transfers all names inside the node (0.15 s).

## Safety

There is no framework and no `innerHTML`: text only becomes text nodes, and the content security policy requires trusted
types, so a later mistake fails instead of running. The token is in `sessionStorage`, not in a cookie that other pages
could make the browser send. The console is read-only and shows the command for each action, so a click cannot evict.
