package io.tidemark.storage.wal;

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
    try (var wal = new WriteAheadLog(context, directory, new WalOptions(WalOptions.Mode.AUTO, 64 << 20), _ -> true)) {
      var quietLog = new SharedFlushPolicy(wal, 1);
      var hotLog = new SharedFlushPolicy(wal, 2);
      quietLog.recordSharedFlush(1000);
      hotLog.recordSharedFlush(1000);
      hotLog.recordFlush(6 << 20);

      assertThat(hotLog.recordFlush(1000)).isFalse();
      assertThat(quietLog.recordFlush(60 << 10)).isTrue();
      assertThat(quietLog.recordFlush(64 << 10)).isFalse();
      assertThat(quietLog.recordFlush(1000)).isTrue();
    }
  }
}
