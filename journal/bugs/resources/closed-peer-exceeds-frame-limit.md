# The frames of a closed peer were buffered beyond the limit

**Found by** a model's reading of Netty's source.

**How it showed.** In a test, a frame that waited for memory was read whole once its sender had closed or reset the connection. NIO left it in the socket.

**Cause.** After `EPOLLRDHUP`, Netty's epoll channel reads to the end, whatever auto-read says.

**Fix.** Such a frame is completed while the unreserved buffers are within their limit. Beyond it, the connection closes after 32 KiB more.

**Failed attempt.** An exception from the buffer allocator ended the loop and left the input in the socket, but the frame was never delivered. Netty 4.2.21 removes a descriptor without
interest flags from the epoll set, and later modifies it instead of adding it.

**Cost.** A Kafka producer with `acks=0` that closes while the node is at that limit loses its last requests.

**Test.** `WaitingFrameTest`. Two of its cases fail without the fix. It does not cover TLS.
