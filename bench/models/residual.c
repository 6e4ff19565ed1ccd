/* Checks an answer without the service. Link it with a model's source, in place of farsolve-model:
 *     residual DATA PARAMETER X.npy SHARE SHARES
 * It prints how many rows its share has, and their largest |b − Ax|ᵢ / (|A||x| + |b|)ᵢ, for the model's own
 * b. */
#include <farsolve_model.h>
#include <math.h>
#include <stdio.h>
#include <stdlib.h>

enum { HEIGHT = 96, WIDTH = 384 };

typedef struct {
  long double re, im, size;
} Sum;

static char* read_file(const char* name, long* size) {
  FILE* file = fopen(name, "rb");
  if (!file || fseek(file, 0, SEEK_END) != 0) perror(name), exit(2);
  char* bytes = calloc((*size = ftell(file)) + 1, 1);
  rewind(file);
  if (!bytes || fread(bytes, *size, 1, file) != 1) perror(name), exit(2);
  fclose(file);
  return bytes;
}

static int64_t count_from(int64_t first, int64_t most, int64_t n, int64_t* indices) {
  int64_t count = 0;
  for (; count < most && first + count < n; ++count) indices[count] = first + count;
  return count;
}

static void subtract_product(Sum* sum, const double* a, const double* x, int64_t count, int parts) {
  double re = 0, im = 0, size = 0;
  for (int64_t j = 0; j < count * parts; j += parts) {
    const double p = parts == 1 ? a[j] * x[j] : a[j] * x[j] - a[j + 1] * x[j + 1];
    const double q = parts == 1 ? 0 : a[j] * x[j + 1] + a[j + 1] * x[j];
    re += p, im += q, size += parts == 1 ? fabs(p) : sqrt(p * p + q * q);
  }
  sum->re -= re, sum->im -= im, sum->size += size;
}

int main(int count, char** words) {
  if (count != 6) return fputs("usage: residual DATA PARAMETER X.npy SHARE SHARES\n", stderr), 2;
  long data_size, x_size;
  const char *data = read_file(words[1], &data_size), *x_file = read_file(words[3], &x_size);
  farsolve_model model = {0};
  if (farsolve_model_open(data, data_size, atof(words[2]), &model) != 0 || model.rhs_count > 1) return 2;
  const int parts = model.type == FARSOLVE_COMPLEX ? 2 : 1;
  if (x_size < 8 * parts * model.n) return fputs("x is too short\n", stderr), 2;
  const double* x = (const double*)(x_file + x_size) - parts * model.n;

  static double a[2 * HEIGHT * WIDTH], b[2 * HEIGHT];
  int64_t rows[HEIGHT], cols[WIDTH], checked = 0;
  double worst = 0;
  for (int64_t top = HEIGHT * atol(words[4]); top < model.n; top += HEIGHT * atol(words[5])) {
    const int64_t height = count_from(top, HEIGHT, model.n, rows);
    Sum sums[HEIGHT];
    farsolve_model_rhs(&model, rows, height, b);
    for (int64_t i = 0; i < height; ++i) {
      const double re = b[parts * i], im = parts == 1 ? 0 : b[2 * i + 1];
      sums[i] = (Sum){re, im, hypot(re, im)};
    }
    for (int64_t left = 0; left < model.n; left += WIDTH) {
      const int64_t width = count_from(left, WIDTH, model.n, cols);
      farsolve_model_fill(&model, rows, height, cols, width, a);
      for (int64_t i = 0; i < height; ++i)
        subtract_product(&sums[i], a + parts * i * width, x + parts * left, width, parts);
    }
    for (int64_t i = 0; i < height; ++i) {
      const double rest = hypotl(sums[i].re, sums[i].im), error = rest == 0 ? 0 : rest / sums[i].size;
      worst = isnan(error) ? INFINITY : fmax(worst, error);
    }
    checked += height;
  }
  printf("%ld %g\n", (long)checked, worst);
}
