package io.tidemark.storage.shared;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.UnpooledByteBufAllocator;
import io.tidemark.storage.fs.RealFileSystem;
import io.tidemark.storage.io.StorageContext;
import java.io.IOException;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SharedFlushPolicyTest {
  @TempDir
  private Path directory;

  @Test
  void sharesOnlySmallFlushesOfQuietLogs() throws IOException {
    var context = new StorageContext(new RealFileSystem(), _ -> {}, _ -> {}, _ -> {}, UnpooledByteBufAllocator.DEFAULT,
        new SplittableRandom(1));
    var options = new SharedFlushOptions(SharedFlushOptions.Mode.AUTO, 64 << 20, 0);
    try (var segments = new SharedSegments(context, directory, options, _ -> true)) {
      var quietLog = new SharedFlushPolicy(segments);
      var hotLog = new SharedFlushPolicy(segments);
      quietLog.setSharing(true);
      hotLog.setSharing(true);
      hotLog.recordFlush(6 << 20);

      assertThat(hotLog.recordFlush(1000)).isFalse();
      assertThat(quietLog.recordFlush(60 << 10)).isTrue();
      assertThat(quietLog.recordFlush(64 << 10)).isFalse();
      assertThat(quietLog.recordFlush(1000)).isTrue();
    }
  }
}
